// SQL on the page, by CodeMirror. Its errors come from the real parser, in the `trefoil` process.

import { h } from "./dom.js";
import * as cm from "./vendor/codemirror.js";

// Most of PostgreSQL's words are of no use here.
const keywords = `select from where group by order having limit offset with as distinct join left right full inner cross on using
  and or not in exists between like is case when then else end union all intersect except over partition filter within rollup
  asc desc date interval year month day set values create temp table view drop if refresh insert into begin commit fit`;
const functions = `count sum avg min max bool_or bool_and stddev variance percentile_cont percentile_disc row_number rank ntile lag
  lead extract date_trunc cast coalesce nullif least greatest round abs substring propensity matched_pair`;
const dialect = cm.SQLDialect.define({ keywords: keywords.replace(/\s+/g, " "), types: functions.replace(/\s+/g, " ") });

/** The text as coloured elements. */
export function highlight(text) {
  const parts = [];
  const add = (part, classes) => parts.push(classes ? h("span", { class: classes }, part) : part);
  cm.highlightCode(text, dialect.language.parser.parse(text), cm.classHighlighter, add, () => add("\n"));
  return parts;
}

function completions(tables) {
  const columnsOf = (table) => table.columns.map((it) => ({ label: it.name, apply: it.sql, detail: it.type }));
  const ofSchema = (context) => {
    const schema = Object.fromEntries(tables().map((table) => [table.name, columnsOf(table)]));
    return cm.schemaCompletionSource({ schema, dialect })(context);
  };
  const keywords = cm.keywordCompletionSource(dialect, true);
  // Wherever a keyword could stand, so could a column of any table that the text names.
  const bare = (context) => {
    if (context.matchBefore(/\.\w*/)) return null;
    const [found, text] = [keywords(context), context.state.doc.toString().toLowerCase()];
    const columns = tables().filter((table) => text.includes(table.sql.toLowerCase())).flatMap(columnsOf);
    return found && { ...found, options: [...columns, ...found.options] };
  };
  return cm.autocompletion({ override: [ofSchema, bare], icons: false, interactionDelay: 0 });
}

/** Left to itself, Chromium gives what is typed over a selection an inline style, which the content policy reports. */
function typeOver(event, view) {
  if (event.inputType !== "insertText" || view.state.selection.main.empty) return false;
  view.dispatch(view.state.replaceSelection(event.data), { userEvent: "input.type" });
  return true;
}

/** `tables()` gives the names to complete. */
export function createEditor(tables, onRun, onChange) {
  // In a shadow root CodeMirror needs no <style> element, which the content policy forbids.
  const element = h("div.editor");
  const root = element.attachShadow({ mode: "open" });
  root.append(h("link", { rel: "stylesheet", href: "sql.css" }));
  const faults = new cm.Compartment();
  const run = () => {
    onRun();
    return true;
  };
  const extensions = [
    cm.keymap.of([{ key: "Mod-Enter", run }, { key: "Tab", run: cm.acceptCompletion }, ...cm.defaultKeymap, ...cm.historyKeymap]),
    cm.history(),
    cm.lineNumbers(),
    dialect,
    cm.syntaxHighlighting(cm.classHighlighter),
    completions(tables),
    faults.of([]),
    cm.EditorState.transactionExtender.of((change) => (change.docChanged ? { effects: faults.reconfigure([]) } : null)),
    cm.EditorView.domEventHandlers({ beforeinput: typeOver }),
    cm.EditorView.lineWrapping,
    cm.EditorView.contentAttributes.of({ "aria-label": "SQL" }),
    cm.EditorView.updateListener.of((update) => update.docChanged && onChange(update.state.doc.toString())),
  ];
  const view = new cm.EditorView({ root, parent: root, extensions });

  function mark(span) {
    // An error at the very end, such as a missing word, marks the last character.
    const end = view.state.doc.toString().trimEnd().length;
    if (!span || end === 0) return;
    const from = Math.min(span[0], end - 1);
    const wrong = cm.Decoration.mark({ class: "wrong" }).range(from, Math.min(end, Math.max(span[1], from + 1)));
    view.dispatch({ effects: faults.reconfigure(cm.EditorView.decorations.of(cm.Decoration.set(wrong))) });
  }

  function insert(text) {
    view.dispatch(view.state.replaceSelection(text));
    view.focus();
  }
  const set = (text) => view.dispatch({ changes: { from: 0, to: view.state.doc.length, insert: text } });
  return { element, set, insert, mark };
}
