// The outline of an SQL statement: its SELECTs, their columns and their clauses. The server validates the statement, so these
// functions accept any text.

/** text is lowercase for a word, and "(" for a parenthesized group, which has children. start and end are string indexes.
 * @typedef {{text: string, start: number, end: number, children: Token[]}} Token */
/** Each clause holds the tokens after its keyword.
 * @typedef {{items: Token[][], from: Token[], where: Token[], group: Token[], having: Token[], qualify: Token[],
 *   order: Token[], isGrouped: boolean, isLimited: boolean}} Select */
/** Where a filter of the result's rows belongs: in select, whose fields need qualifier, or around the whole of query.
 * @typedef {{select: Select, qualifier: string} | {query: Token[]}} FilterTarget */
/** @typedef {{name: string, query: Token}} WithItem */

import { tables } from './tables.js';

const tokenPattern = /--[^\n]*|\/\*.*?\*\/|(?:'[^']*'?)+|(?:"[^"]*"?)+|[\p{L}\p{N}_$.]+|\S/gsu;
const clauseKeywords = new Set(
  'select from where group having window qualify order limit offset union intersect except ;'.split(' '),
);
const aggregatePattern =
  /^(count(_if)?|sum|avg|mean|(arg_)?(min|max)(_by)?|any_value|bool_(and|or)|variance|var_\w+|stddev\w*|median|quantile\w*|approx_\w+|percentile_\w+|first|last|list|\w*agg|group_concat)$/;

/** A month, a quarter and a year have their shortest length, so that bars do not overlap. @type {[RegExp, number][]} */
const intervalUnits = [
  [/^(us|usecs?|microseconds?)$/, 0.001],
  [/^(ms|msecs?|milliseconds?)$/, 1],
  [/^(s|secs?|seconds?)$/, 1000],
  [/^(m|mins?|minutes?)$/, 60_000],
  [/^(h|hrs?|hours?)$/, 3_600_000],
  [/^(d|days?)$/, 86_400_000],
  [/^(w|weeks?)$/, 7 * 86_400_000],
  [/^(mons?|months?)$/, 28 * 86_400_000],
  [/^quarters?$/, 90 * 86_400_000],
  [/^(y|yrs?|years?)$/, 365 * 86_400_000],
];

/** Drops comments. @param {string} sql */
function parseTokens(sql) {
  /** @type {Token[]} */
  const groups = [{ text: '(', start: 0, end: sql.length, children: [] }];
  for (const { 0: text, index } of sql.matchAll(tokenPattern)) {
    const group = groups[groups.length - 1];
    if (text === ')' && groups.length > 1) {
      group.end = index + 1;
      groups.pop();
    } else if (!/^(--|\/\*)/.test(text)) {
      const token = { text: text.toLowerCase(), start: index, end: index + text.length, children: [] };
      group.children.push(token);
      if (text === '(') groups.push(token);
    }
  }
  return groups[0].children;
}

/** @param {Token[]} tokens @returns {Token[]} */
function flattenTokens(tokens) {
  return tokens.flatMap((token) => [token, ...flattenTokens(token.children)]);
}

/** @param {Token[]} tokens */
function splitAtCommas(tokens) {
  /** @type {Token[][]} */
  const parts = [[]];
  for (const token of tokens) {
    if (token.text === ',') parts.push([]);
    else parts[parts.length - 1].push(token);
  }
  return parts;
}

/** Returns the SELECTs of tokens that are outside of parentheses. @param {Token[]} tokens @returns {Select[]} */
function splitSelects(tokens) {
  /** @type {Map<string, Token[]>[]} */
  const selects = [];
  /** @type {Token[]} */
  let clause = [];
  for (const [index, token] of tokens.entries()) {
    if (token.text === 'select') selects.push(new Map());
    const isKeyword = clauseKeywords.has(token.text) && !['as', 'distinct', 'within'].includes(tokens[index - 1]?.text);
    if (isKeyword) selects.at(-1)?.set(token.text, (clause = []));
    else if (token.text === 'describe' && index === 0) selects.push(new Map([['from', (clause = [])]]));
    else clause.push(token);
  }
  return selects.map((clauses) => ({
    items: splitAtCommas(clauses.get('select') ?? []),
    from: clauses.get('from') ?? [],
    where: clauses.get('where') ?? [],
    group: clauses.get('group') ?? [],
    having: clauses.get('having') ?? [],
    qualify: clauses.get('qualify') ?? [],
    order: clauses.get('order') ?? [],
    isLimited: clauses.has('limit') || clauses.has('offset'),
    isGrouped: clauses.has('group') || clauses.get('select')?.[0]?.text === 'distinct',
  }));
}

/** @param {Token[]} tokens @returns {Select[]} */
function collectSelects(tokens) {
  return [...splitSelects(tokens), ...tokens.flatMap(({ children }) => collectSelects(children))];
}

/** Returns "l." if select has the item l.*, "" if it has *, and otherwise undefined. @param {Select} select */
function findStarQualifier({ items }) {
  const texts = items.find((item) => item.at(-1)?.text === '*')?.map(({ text }) => text);
  if (!texts) return undefined;
  const previous = texts.at(-2) ?? '';
  if (previous === '.') return `${texts.at(-3)}.`;
  return previous.endsWith('.') ? previous : '';
}

/** Returns the qualifier of the table that starts from. @param {Token[]} from */
function findTableQualifier(from) {
  const [table, next = ''] = from.map(({ text }) => text).filter((text) => text !== 'as');
  return `${/^(,|join|inner|left|right|full|cross|)$/.test(next) ? table : next}.`;
}

/** Reports whether a condition inside select would change which events it returns, or their window values.
 * @param {Select} select @param {boolean} isSubquery */
function needsOuterFilter(select, isSubquery) {
  const [first, second] = select.items[0];
  const hasWindow = select.qualify.length === 0 && flattenTokens(select.items.flat()).some(({ text }) => text === 'over');
  const combinesRows = hasWindow || (isSubquery && select.isLimited) || (first?.text === 'distinct' && second?.text === 'on');
  return combinesRows && findStarQualifier(select) !== undefined;
}

/** Returns tokens without the MATERIALIZED hints of WITH. @param {Token[]} tokens */
function omitHints(tokens) {
  return tokens.filter(({ text }, index) => text !== 'materialized' && (text !== 'not' || tokens[index - 1]?.text !== 'as'));
}

/** Returns the name of the WITH item whose query is outline[index], if it is one. @param {Token[]} outline @param {number} index */
function findItemName(outline, index) {
  const [last, second, third] = [1, 2, 3].map((distance) => outline[index - distance]?.text ?? '');
  return outline[index].text === '(' && last === 'as' ? normalizeName(second === '(' ? third : second) : undefined;
}

/** Returns the WITH items in tokens, at any depth. @param {Token[]} tokens @returns {WithItem[]} */
function collectWithItems(tokens) {
  const outline = omitHints(tokens);
  return outline.flatMap((query, index) => {
    const name = findItemName(outline, index);
    return [...(name === undefined ? [] : [{ name, query }]), ...collectWithItems(query.children)];
  });
}

/** Reports whether from[index] starts a source. @param {Token[]} from @param {number} index */
function isSourceStart(from, index) {
  return index === 0 || [',', 'join'].includes(from[index - 1].text);
}

/** Returns the items that selects read, also through other items. @param {Select[]} selects @param {WithItem[]} withItems */
function listReadItems(selects, withItems) {
  const readers = [...selects];
  const unreadItems = new Set(withItems);
  // The loop also visits the selects that it appends.
  for (const { from } of readers) {
    const names = from.filter((_, index) => isSourceStart(from, index)).map(({ text }) => normalizeName(text));
    for (const item of unreadItems) {
      if (!names.includes(item.name)) continue;
      unreadItems.delete(item);
      readers.push(...collectSelects(item.query.children));
    }
  }
  return withItems.filter((item) => !unreadItems.has(item));
}

/** Returns the WITH item that a filter at one of targets would change, and that a subquery in expressions reads.
 * @param {FilterTarget[]} targets @param {Token[]} expressions @param {WithItem[]} withItems */
function findChangedItem(targets, expressions, withItems) {
  const positions = targets.map((target) => ('query' in target ? target.query : target.select.from)[0].start);
  const subqueries = expressions.flatMap(({ children }) => collectSelects(children));
  return listReadItems(subqueries, withItems).find(({ query }) => positions.some((at) => query.start < at && at < query.end));
}

/** Returns the tokens of the expressions of select. @param {Select} select */
function listExpressionTokens({ items, from, where, group, having, qualify, order }) {
  return [items.flat(), from.filter((_, index) => !isSourceStart(from, index)), where, group, having, qualify, order].flat();
}

/** @param {Token[]} tokens @param {Map<string, FilterTarget[]>} outerSources The targets of each name that a WITH defines.
 * @param {boolean} isSubquery @returns {FilterTarget[]} */
function collectFilterTargets(tokens, outerSources, isSubquery) {
  const selects = splitSelects(tokens);
  if (selects.some((select) => needsOuterFilter(select, isSubquery)))
    return [{ query: tokens.filter(({ text }) => text !== ';') }];
  const sources = new Map(outerSources);
  const operands = [];
  const outline = omitHints(tokens);
  for (const [index, { text, children }] of outline.entries()) {
    if (text !== '(') continue;
    const [last, second] = [1, 2].map((distance) => outline[index - distance]?.text ?? '');
    const itemName = findItemName(outline, index);
    if (itemName !== undefined) sources.set(itemName, collectFilterTargets(children, sources, true));
    else if (['', '(', 'union'].includes(last) || (second === 'union' && last !== 'select'))
      operands.push(...collectFilterTargets(children, sources, true));
  }
  const targets = selects.flatMap((select) => {
    const [table] = select.from;
    const isJoin = select.from.some(
      ({ text }, index) => text === 'join' || (text === ',' && select.from[index + 1]?.text !== 'unnest'),
    );
    const starQualifier = findStarQualifier(select);
    if (isJoin && starQualifier) return [{ select, qualifier: starQualifier }];
    if (isFilteredByQualify(select)) return [{ select, qualifier: '' }];
    if (table?.text === '(') return collectFilterTargets(table.children, sources, true);
    const name = normalizeName(table?.text ?? '');
    // A filter inside the WITH item would also change the subqueries in the expressions of select.
    const subqueries = [...select.items.flat(), ...select.where].flatMap(({ children }) => collectSelects(children));
    const isShared = subqueries.some(({ from }) => from.some(({ text }) => sources.has(normalizeName(text))));
    if (isShared && sources.has(name) && !isJoin && starQualifier !== undefined) return [{ select, qualifier: '' }];
    return (
      sources.get(name) ?? (tables.includes(name) ? [{ select, qualifier: isJoin ? findTableQualifier(select.from) : '' }] : [])
    );
  });
  return [...targets, ...operands];
}

/** Reports whether select returns events that QUALIFY chooses, so that a filter belongs there. @param {Select} select */
export function isFilteredByQualify(select) {
  return select.qualify.length > 0 && findStarQualifier(select) !== undefined;
}

/** Reports whether a filter can move from targets to select, because its only source is a WITH item of whole events. It cannot if a
 * subquery in the select list reads them too, which may be the denominator of a ratio.
 * @param {Select} select @param {FilterTarget[]} targets @param {WithItem[]} withItems */
function canFilterAtReader(select, targets, withItems) {
  const readItems = listReadItems([select], withItems);
  return (
    readItems.length > 0 &&
    readItems.every(({ query }) => splitSelects(query.children).every((inner) => findStarQualifier(inner) !== undefined)) &&
    !select.from.some((_, index) => index > 0 && isSourceStart(select.from, index)) &&
    findChangedItem(targets, select.items.flat(), withItems) === undefined
  );
}

/** Returns the innermost targets that restrict the result of sql. SELECTs in expressions do not count, and it throws if the filter
 * would change one. @param {string} sql @returns {FilterTarget[]} */
export function listFilterTargets(sql) {
  const tokens = parseTokens(sql);
  const targets = [...new Set(collectFilterTargets(tokens, new Map(), false))];
  const withItems = collectWithItems(tokens);
  const changedItem = findChangedItem(targets, collectSelects(tokens).flatMap(listExpressionTokens), withItems);
  if (!changedItem) return targets;
  const [select, ...operands] = splitSelects(tokens);
  if (select && operands.length === 0 && canFilterAtReader(select, targets, withItems)) return [{ select, qualifier: '' }];
  throw new Error(
    `The filter was not added: a subquery also reads the WITH item ${changedItem.name}. Edit the statement instead.`,
  );
}

/** Returns every SELECT or DESCRIBE of sql, outer ones first. So the first one names the result's columns. @param {string} sql */
export function listSelects(sql) {
  return collectSelects(parseTokens(sql));
}

/** Returns a column's name without quotes and qualifier. @param {string} text */
function normalizeName(text) {
  return text.startsWith('"') ? text.slice(1, -1) : text.slice(text.lastIndexOf('.') + 1);
}

/** Returns the items that a column list renames, as in `a(x) AS (query)` or `(query) a(x)`, each followed by its new name.
 * @param {Token[]} tokens @returns {Token[][]} */
function collectRenamedItems(tokens) {
  const outline = tokens.filter(({ text }) => !['as', 'not', 'materialized'].includes(text));
  return outline.flatMap(({ children }, index) => {
    const columnList = [outline[index - 1], outline[index + 2]].find(
      (token) => token?.text === '(' && splitAtCommas(token.children).every((part) => part.length === 1),
    );
    const items = splitSelects(children)[0]?.items ?? [];
    const names = columnList ? splitAtCommas(columnList.children).slice(0, items.length) : [];
    return [...names.map((name, position) => [...items[position], ...name]), ...collectRenamedItems(children)];
  });
}

/** Reports whether tokens[index] is a name, but not that of a called function. @param {Token[]} tokens @param {number} index */
function isColumnName(tokens, index) {
  const isCall = tokens[index + 1]?.text === '(' && tokens[index + 1].start === tokens[index].end;
  return !isCall && /^["\p{L}_]/u.test(tokens[index].text);
}

/** @param {Token[]} tokens */
function joinTokens(tokens) {
  return flattenTokens(tokens)
    .map(({ text }) => text)
    .join(' ');
}

/** @param {Token[]} item A select item. */
function hasAlias(item) {
  return /^[("'\p{L}\p{N}_]/u.test(item.at(-2)?.text ?? '');
}

/** Reports whether the GROUP BY of select lists the item at index, by its position, its alias or its expression.
 * @param {Select | undefined} select @param {number} index */
function isListedInGroupBy(select, index) {
  const item = select?.items[index] ?? [];
  const aliasedParts = hasAlias(item) ? [item.slice(0, item.at(-2)?.text === 'as' ? -2 : -1), item.slice(-1)] : [];
  const spellings = [String(index + 1), ...[item, ...aliasedParts].map(joinTokens)];
  return splitAtCommas(select?.group.slice(1) ?? []).some((key) => key.length > 0 && spellings.includes(joinTokens(key)));
}

/** Returns those of the first itemCount items of select whose alias a later item can name. A group key hides an alias. With
 * GROUP BY ALL, so does a field of that name in the aliased expression.
 * @param {Select | undefined} select @param {number} itemCount */
function listAliasedItems(select, itemCount) {
  return (select?.items ?? []).slice(0, itemCount).filter((item) => {
    const operands = flattenTokens(item.slice(0, -1)).filter((_, index, tokens) => isColumnName(tokens, index));
    const fields = select?.group[1]?.text === 'all' ? operands : (select?.group ?? []);
    return hasAlias(item) && !fields.some(({ text }) => normalizeName(text) === normalizeName(item[item.length - 1].text));
  });
}

/** Returns the tokens of expression, followed by those of the definitions that it names.
 * @param {Token[]} expression @param {Token[][]} definitions Select items, which end in their names. */
function expandExpression(expression, definitions) {
  const unusedItems = new Set(definitions);
  const tokens = flattenTokens(expression.at(-2)?.text === 'as' ? expression.slice(0, -2) : expression);
  // The loop also visits the tokens that it appends.
  for (const [index, { text }] of tokens.entries()) {
    if (!isColumnName(tokens, index)) continue;
    for (const item of unusedItems) {
      if (normalizeName(item.at(-1)?.text ?? '') !== normalizeName(text)) continue;
      unusedItems.delete(item);
      tokens.push(...flattenTokens(item));
    }
  }
  return tokens;
}

/** Returns the width of the outermost time_bucket or date_trunc in tokens, or NaN unless it is a literal. @param {Token[]} tokens */
function findBucketMs(tokens) {
  const index = tokens.findIndex(({ text }) => text === 'time_bucket' || text === 'date_trunc');
  const [width] = splitAtCommas((index >= 0 && tokens[index + 1]?.children) || []);
  const literal = width
    .map(({ text }) => text)
    .join(' ')
    .replace(/interval|[':]/g, ' ');
  let bucketMs = 0;
  for (const [, count = '1', unit] of literal.matchAll(/([\d.]+)?\s*([^\s\d.]+)/g))
    bucketMs += Number(count) * (intervalUnits.find(([pattern]) => pattern.test(unit))?.[1] ?? NaN);
  return bucketMs || NaN;
}

/** Describes the result of sql. keyIndexes lists the columns that identify a group, which are labels even if they hold numbers.
 * bucketMs is the width of the time buckets in the first column, or NaN.
 * @param {string} sql @param {string[]} columns */
export function describeColumns(sql, columns) {
  const selects = listSelects(sql);
  const items = selects[0]?.items ?? [];
  const hasStar = items.length !== columns.length || items.some((item) => item.at(-1)?.text === '*');
  // A column that has no alias is named by its expression.
  const expressions = hasStar ? columns.map((name) => parseTokens(`"${name}" ${name.replace('count_star', 'count')}`)) : items;
  const innerItems = [...selects.slice(1).flatMap((select) => select.items), ...collectRenamedItems(parseTokens(sql))];
  // After GROUP BY, an aggregate of a subquery is a key, unless it is aggregated again.
  const expansions = expressions.map((item, index) =>
    expandExpression(item, [
      ...(isListedInGroupBy(selects[0], index) && !hasStar ? [] : listAliasedItems(selects[0], hasStar ? items.length : index)),
      ...(selects[0]?.group.length ? [] : innerItems),
    ]),
  );
  const areAggregates = expansions.map((tokens) =>
    tokens.some(({ text }, index) => text === 'over' || (aggregatePattern.test(text) && tokens[index + 1]?.text === '(')),
  );
  const isGrouped = selects[0]?.isGrouped || (areAggregates.includes(true) && selects.some((select) => select.isGrouped));
  return {
    keyIndexes: [...columns.keys()].filter((index) => isGrouped && !areAggregates[index]),
    bucketMs: findBucketMs(expandExpression(expressions[0] ?? [], innerItems)),
  };
}

/** Reports whether the outermost ORDER BY of sql, a SELECT *, has an ascending _time. @param {string} sql */
export function hasAscendingTimeOrder(sql) {
  const order = listSelects(sql).find((select) => select.order.length > 0)?.order ?? [];
  return splitAtCommas(order.slice(1)).some(
    ([key, direction]) => ['_time', '1', 'all'].includes(normalizeName(key?.text ?? '')) && direction?.text !== 'desc',
  );
}

/** Reports whether a WHERE clause of sql names _time. @param {string} sql */
export function hasTimeCondition(sql) {
  return listSelects(sql).some(({ where }) => flattenTokens(where).some(({ text }) => normalizeName(text) === '_time'));
}

/** Reports whether omitting the events that are not in the result of sql leaves that result unchanged. @param {string} sql */
export function hasIndependentRows(sql) {
  const selects = listSelects(sql);
  const hasKeyword = [...sql.matchAll(tokenPattern)].some(([text]) => /^(offset|over|join)$/i.test(text));
  return selects.length === 1 && !hasKeyword && !selects[0].from.some(({ text }) => text === ',');
}

/** Returns sql as it would have run offsetMs earlier: each expression for the current time or date is moved back.
 * @param {string} sql @param {number} offsetMs */
export function shiftCurrentTime(sql, offsetMs) {
  const time = `(now() - INTERVAL '${offsetMs} milliseconds')`;
  const tokens = flattenTokens(parseTokens(sql));
  return tokens.reduceRight((shifted, { text, start, end }, index) => {
    const next = tokens[index + 1];
    const isCall = next?.text === '(' && next.children.length === 0;
    const isKeyword = /^current_(timestamp|date)$/.test(text) && !['as', '.'].includes(tokens[index - 1]?.text);
    if (!isKeyword && !(isCall && ['now', 'today'].includes(text))) return shifted;
    const replacement = ['today', 'current_date'].includes(text) ? `CAST(${time} AS DATE)` : time;
    return shifted.slice(0, start) + replacement + shifted.slice(isCall ? next.end : end);
  }, sql);
}
