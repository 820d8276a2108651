// Syntax highlighting, by file name extension.

import {
  HighlightStyle,
  StreamLanguage,
  type StreamParser,
  syntaxHighlighting,
} from "@codemirror/language";
import { c, cpp, csharp, java, kotlin } from "@codemirror/legacy-modes/mode/clike";
import { css } from "@codemirror/legacy-modes/mode/css";
import { go } from "@codemirror/legacy-modes/mode/go";
import { json, typescript } from "@codemirror/legacy-modes/mode/javascript";
import { python } from "@codemirror/legacy-modes/mode/python";
import { ruby } from "@codemirror/legacy-modes/mode/ruby";
import { rust } from "@codemirror/legacy-modes/mode/rust";
import { shell } from "@codemirror/legacy-modes/mode/shell";
import { swift } from "@codemirror/legacy-modes/mode/swift";
import { toml } from "@codemirror/legacy-modes/mode/toml";
import { html, xml } from "@codemirror/legacy-modes/mode/xml";
import { yaml } from "@codemirror/legacy-modes/mode/yaml";
import type { Extension } from "@codemirror/state";
import { tags } from "@lezer/highlight";

const PARSERS: [extensions: string, StreamParser<unknown>][] = [
  ["c h", c],
  ["cc cpp cxx hpp", cpp],
  ["cs", csharp],
  ["css", css],
  ["go", go],
  ["html", html],
  ["java", java],
  ["js jsx cjs mjs ts tsx", typescript],
  ["json jsonl", json],
  ["kt kts", kotlin],
  ["py pyi", python],
  ["rb", ruby],
  ["rs", rust],
  ["sh bash zsh", shell],
  ["svg xml", xml],
  ["swift", swift],
  ["toml", toml],
  ["yaml yml", yaml],
];
const LANGUAGES = new Map(
  PARSERS.flatMap(([extensions, parser]) => {
    const language = StreamLanguage.define(parser);
    return extensions.split(" ").map((extension) => [`.${extension}`, language]);
  }),
);
const HIGHLIGHTING = syntaxHighlighting(
  HighlightStyle.define([
    { tag: [tags.keyword, tags.tagName], color: "var(--purple)" },
    { tag: tags.string, color: "var(--green)" },
    { tag: [tags.number, tags.atom, tags.typeName], color: "var(--amber)" },
    { tag: [tags.definition(tags.variableName), tags.propertyName], color: "var(--blue)" },
    { tag: [tags.comment, tags.meta], color: "var(--muted)" },
  ]),
);

export function findLanguage(path: string): Extension {
  return [LANGUAGES.get(path.slice(path.lastIndexOf(".")).toLowerCase()) ?? [], HIGHLIGHTING];
}
