/** Is Map.groupBy, which Node.js 20 lacks.
 * @template Item, Key @param {Item[]} items @param {(item: Item) => Key} getKey @returns {Map<Key, Item[]>} */
export function groupItems(items, getKey) {
  const groups = new Map();
  for (const item of items) {
    const key = getKey(item);
    if (groups.has(key)) groups.get(key).push(item);
    else groups.set(key, [item]);
  }
  return groups;
}
