// Approximate syntax highlighting. Each row is tokenized alone, so only visible rows cost time.

const KEYWORDS =
  `abstract and as async await break case catch class const continue def default defer
do done elif else end enum except export extends false False fi final finally fn for from func
function if impl import in interface is lambda let loop match mod mut new nil None not null or
package pass private protected pub public raise return self static struct super switch then this
throw trait true True try type typeof unsafe use var void where while with yield`.split(/\s+/);

const SLASH_COMMENT = /\/\/.*|\/\*.*?(?:\*\/|$)|^\s*\*(?:[ /].*|$)/;
const HASH_COMMENT = /(?<!\S)#.*/;
const QUOTED_STRING = /"(?:\\.|[^"\\])*"|'(?:\\.|[^'\\])*'|`[^`]*`/;
const STRING_OR_CHARACTER = /"(?:\\.|[^"\\])*"|'\\?.'/;

/**
 * @param {RegExp} comment
 * @param {RegExp} string
 */
function createGrammar(comment, string) {
  const keyword = new RegExp(`\\b(?:${KEYWORDS.join("|")})\\b`);
  const rules = {
    comment,
    string,
    keyword,
    number: /\b\d\w*/,
    type: /\b[A-Z]\w*/,
    call: /\b\w+(?=!?\()/,
  };
  return new RegExp(
    Object.entries(rules)
      .map(([name, rule]) => `(?<${name}>${rule.source})`)
      .join("|"),
    "gm",
  );
}

const LANGUAGES = [
  {
    paths: /\.(rs|c|h|cc|cpp|hpp|cs|go|java|kt|scala|swift|zig|proto)$/,
    grammar: createGrammar(SLASH_COMMENT, STRING_OR_CHARACTER),
  },
  {
    paths: /\.([cm]?[jt]sx?|jsonc?|svelte|vue|php|dart|s?css)$/,
    grammar: createGrammar(SLASH_COMMENT, QUOTED_STRING),
  },
  {
    paths: /\.(pyi?|rb|sh|bash|toml|ya?ml|tf|nix|exs?)$|(Make|Docker)file$/,
    grammar: createGrammar(HASH_COMMENT, QUOTED_STRING),
  },
];

/**
 * Lists the tokens of one row of the file at `path`. The row starts at the string index `rowStart`.
 * @param {string} path
 * @param {string} text
 * @param {number} rowStart
 * @returns {import("./code-view.js").StyledRange[]}
 */
export function listTokens(path, text, rowStart) {
  const language = LANGUAGES.find(({ paths }) => paths.test(path));
  return Array.from(language ? text.matchAll(language.grammar) : [], (match) => {
    const name = Object.keys(match.groups ?? {}).find((name) => match.groups?.[name]);
    const start = rowStart + match.index;
    return { start, end: start + match[0].length, className: `syntax-${name}` };
  });
}
