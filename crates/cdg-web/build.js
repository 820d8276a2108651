// Bundles page/ into assets/generated. With --check, it fails if the files there are outdated.

import { readFileSync, writeFileSync } from "node:fs";
import { build } from "esbuild";

const { outputFiles, metafile } = await build({
  entryPoints: ["page/main.tsx"],
  banner: { js: "// Generated from page/ by build.js. licenses.txt covers the bundled libraries." },
  bundle: true,
  format: "esm",
  lineLimit: 500,
  metafile: true,
  minify: true,
  target: "es2023",
  write: false,
});

const directories = Object.keys(metafile.inputs).flatMap(
  (path) => path.match(/^.*node_modules\/(@[^/]+\/)?[^/]+/)?.[0] ?? [],
);
const licenses = [...new Set(directories)].sort().map((directory) => {
  const { name, version } = JSON.parse(readFileSync(`${directory}/package.json`, "utf8"));
  return `${name} ${version}\n\n${readFileSync(`${directory}/LICENSE`, "utf8").trim()}\n`;
});

const outputs = { "page.js": outputFiles[0].text, "licenses.txt": licenses.join("\n---\n\n") };
for (const [name, text] of Object.entries(outputs)) {
  const path = `assets/generated/${name}`;
  if (!process.argv.includes("--check")) writeFileSync(path, text);
  else if (readFileSync(path, "utf8") !== text)
    throw new Error(`${path} is outdated: run "npm run build" in crates/cdg-web`);
}
