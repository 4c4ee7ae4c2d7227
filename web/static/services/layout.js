// Places the services of a map in columns, from the callers on the left to the callees on the right.

/** Returns the names of each column. A call that closes a cycle does not move its callee.
 * @param {string[]} names In the order of precedence. @param {{caller: string, callee: string}[]} calls Between those services.
 * @returns {string[][]} */
export function arrangeColumns(names, calls) {
  /** @type {Set<string>} */
  const visited = new Set();
  /** Each service follows its callees, except on a cycle. @type {string[]} */
  const finished = [];
  /** @param {string} name */
  function visitService(name) {
    if (visited.has(name)) return;
    visited.add(name);
    for (const { caller, callee } of calls) if (caller === name) visitService(callee);
    finished.push(name);
  }
  const callees = new Set(calls.map(({ callee }) => callee));
  for (const name of [...names.filter((candidate) => !callees.has(candidate)), ...names]) visitService(name);

  /** @type {Map<string, {column: number, row: number}>} */
  const positions = new Map();
  /** @param {string} name */
  const listCallers = (name) => calls.flatMap(({ caller, callee }) => (callee === name && positions.get(caller)) || []);
  /** @type {string[][]} */
  const columns = [];
  for (const name of finished.reverse()) {
    const column = Math.max(-1, ...listCallers(name).map((caller) => caller.column)) + 1;
    positions.set(name, { column, row: 0 });
    (columns[column] ??= []).push(name);
  }
  // A service near the mean row of its callers has few crossing calls.
  /** @param {string} name */
  const computeMeanRow = (name) => listCallers(name).reduce((sum, { row }, _, { length }) => sum + row / length, 0);
  for (const [column, members] of columns.entries()) {
    members.sort((a, b) => computeMeanRow(a) - computeMeanRow(b) || names.indexOf(a) - names.indexOf(b));
    for (const [index, name] of members.entries()) positions.set(name, { column, row: index - members.length / 2 });
  }
  return columns;
}
