// The tables that the API key may use.

const builtinTables = ['logs', 'spans', 'events'];

/** The list changes in place. It has the built-in tables until setTables is called. */
export const tables = [...builtinTables];

/** @param {string[]} names */
export function setTables(names) {
  tables.splice(0, tables.length, ...names);
}

/** Forgets the tables of the previous key. */
export function resetTables() {
  setTables(builtinTables);
}

/** @param {string} name */
export function isBuiltinTable(name) {
  return builtinTables.includes(name);
}

/** Returns a name for a generated statement. That of a declared table is quoted, because it may be a keyword. @param {string} name */
export function formatTableName(name) {
  return isBuiltinTable(name) ? name : `"${name.replaceAll('"', '""')}"`;
}
