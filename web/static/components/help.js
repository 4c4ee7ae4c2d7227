import { createElement, openDialog } from '../lib/dom.js';

const sections = {
  'Search syntax': [
    ['timeout "i/o error"', 'Words and phrases in any text field'],
    ['service:cart-api', 'A field with this value'],
    ['http.status:>=500', 'A comparison: > >= < <='],
    ['host:web-*', 'A pattern'],
    ['user.id:*', 'The field exists'],
    ['level:>=warn', 'A level, whichever field has it'],
    ['user <*> logged in', 'The events of a pattern'],
    ['-level:debug', 'Negation'],
    ['level:(warn OR error)', 'Alternatives'],
  ],
  'SQL, within the selected time range': [
    ['SELECT service, count(*) FROM logs GROUP BY 1', 'Counts'],
    ["SELECT avg(duration_ms) FROM spans WHERE search('service:cart')", 'An aggregate of a search'],
    ['SELECT time_bucket($interval, _time), event_level(), count(*) FROM logs GROUP BY ALL', 'A chart'],
  ],
  Keys: [
    ['/', 'Edit the query; Tab completes, Enter runs'],
    ['j k Enter', 'Next row, previous row, details'],
    ['t [ ] -', 'Time picker, earlier, later, zoom out'],
    ['r f', 'Refresh, follow'],
    ['s e', 'Copy a link, export'],
    ['1 2 3 4 5 6', 'Search, traces, dashboards, usage, cluster, alerts'],
    ['7 8 9 0', 'Keys, deletions, rules, services'],
  ],
};

export function openHelp() {
  const blocks = Object.entries(sections).flatMap(([title, entries]) => [
    createElement('h3', '', title),
    createElement(
      'dl',
      'help',
      ...entries.flatMap(([term, text]) => [createElement('dt', '', term), createElement('dd', '', text)]),
    ),
  ]);
  openDialog('Help', ...blocks);
}
