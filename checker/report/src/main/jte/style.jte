<style>
:root {
  color-scheme: light dark;
  --page: #f4f5f7; --card: #fff; --text: #1c2330; --dim: #5d6778; --rule: #dfe3e9;
  --red: #c4262e; --amber: #9a6200; --green: #1a7a45; --blue: #2760c4; --purple: #7a45c2;
  --red-tint: #fde8e8; --amber-tint: #fdf0d2; --green-tint: #e0f3e7; --blue-tint: #d9e6fc; --purple-tint: #e9ddfa;
}
@raw
@media (prefers-color-scheme: dark) {
  :root {
    --page: #13161c; --card: #1c212a; --text: #e3e7ee; --dim: #9aa4b5; --rule: #333b48;
    --red: #ff7b7f; --amber: #e8b24a; --green: #5fcf90; --blue: #7fabff; --purple: #c09cff;
    --red-tint: #47232a; --amber-tint: #41351b; --green-tint: #1b3a2b; --blue-tint: #22385e; --purple-tint: #3a2c58;
  }
}
@media (max-width: 900px) { .finding .columns { grid-template-columns: minmax(0, 1fr); } }
@media (max-width: 600px) {
  body header, body .card { padding: 12px; }
  #checks tr, .answers tr { display: flex; flex-wrap: wrap; }
  .finding .facts { display: block; }
  .finding .facts dt { margin-top: 6px; }
  .finding .cause { font-size: 15px; }
  h1 .headline { display: block; }
  body .counts { column-gap: 20px; }
  .finding .answers tr > :nth-child(n) { box-sizing: border-box; width: 50%; }
}
@endraw
body { max-width: 1120px; margin: 0 auto; padding: 20px 16px; background: var(--page); color: var(--text);
  font: 14px/1.45 system-ui, sans-serif; overflow-wrap: anywhere; }
code, pre, .frames { font: 12px/1.5 ui-monospace, Menlo, Consolas, monospace; }
a { color: var(--blue); }
h1 { margin: 4px 0 14px; font-size: 28px; }
h2 { margin: 28px 0 10px; font-size: 18px; }
h3 { margin: 18px 0 6px; font-size: 13px; }
p { margin: 6px 0; }
footer { margin: 24px 0; }
footer, .note, .context, .legend, dt { color: var(--dim); font-weight: normal; }
h2 .note { margin-left: 8px; font-size: 14px; }
header, .card { margin-bottom: 12px; padding: 14px 20px; border: 1px solid var(--rule); border-radius: 8px; background: var(--card); }
header { --accent: var(--amber); border-top: 6px solid var(--accent); }
.verdict-pass { --accent: var(--green); }
.verdict-violation { --accent: var(--red); }
#verdict { margin-right: 10px; color: var(--accent); text-transform: capitalize; }
.headline { font-size: 19px; font-weight: normal; }
.counts { display: flex; flex-wrap: wrap; gap: 10px 40px; margin: 0 0 12px; padding-bottom: 12px; border-bottom: 1px solid var(--rule); }
.counts dd { margin: 0; font-size: 20px; font-weight: 600; }
.counts .warning dd { color: var(--red); }
table { border-collapse: collapse; }
th, td { padding: 3px 14px 3px 0; text-align: left; vertical-align: top; }
th { overflow-wrap: normal; }
.rows { width: 100%; }
.rows th { color: var(--dim); font-weight: normal; white-space: nowrap; }
.rows tr + tr { border-top: 1px solid var(--rule); }
.columns .rows { font-size: 13px; }
.number, .sweep tr > :nth-child(2), .sweep tr > :last-child { text-align: right; white-space: nowrap; }
.group + .group { margin-top: 8px; padding-top: 8px; border-top: 1px solid var(--rule); }
/* The browser lays out only the visible ones of thousands of entries. */
.entry { padding: 3px 0; content-visibility: auto; contain-intrinsic-size: auto 47px; }
.entry:not(:first-child) { margin-left: 20px; }
.settings.default { color: var(--text); font-weight: 600; }
.history { color: var(--dim); }
.history :is(th, td) { font-size: 12px; font-weight: normal; white-space: nowrap; }
.history td { color: var(--text); }
.entry:target { background: var(--blue-tint); }
.id, .badges, .sweep { white-space: nowrap; }
.changed { background: var(--red-tint); }
.scroll, .timeline { overflow-x: auto; }
.badge { padding: 1px 8px; border-radius: 10px; background: var(--rule); font-size: 12px; }
.badge { font-weight: 600; white-space: nowrap; }
.badge:is(.ok, .fixed, .correct) { background: var(--green-tint); color: var(--green); }
.badge:is(.error, .incorrect, .inconsistency) { background: var(--red-tint); color: var(--red); }
.badge:is(.incomplete, .inconclusive, .undecided, .not-reproduced, .unsafe-protocol, .unavailability) { background: var(--amber-tint); color: var(--amber); }
.badge.data-loss { background: var(--red); color: var(--card); }
.badge:is(.new, .introduced) { background: var(--blue); color: var(--card); }
.answers td:nth-child(n + 3) { width: 38%; }
.incorrect-value { color: var(--red); font-weight: 600; }
summary { cursor: pointer; }
.stack { margin-top: 8px; }
.cause::first-letter { text-transform: uppercase; }
.cause { display: block; margin: 6px 0; font-size: 17px; font-weight: 600; }
.facts { display: grid; grid-template-columns: max-content minmax(0, 1fr); gap: 2px 16px; margin: 6px 0 12px; }
.facts dd { margin: 0; }
.columns { display: grid; grid-template-columns: minmax(0, 6fr) minmax(0, 5fr); gap: 0 32px; }
.steps { max-height: 260px; margin: 0; padding-left: 32px; overflow-y: auto; }
.calls { margin: 0; padding: 0; list-style: none; }
.calls li { padding: 3px 0 3px 10px; border-left: 3px solid var(--rule); }
.calls .injection { margin: 3px 0; border-color: var(--red); background: var(--red-tint); color: var(--red); font-weight: 600; }
.calls .omitted { border-left-style: dotted; }
.calls [open] code { font-weight: 600; }
.frames { padding-left: 16px; color: var(--dim); }
.source { margin: 0 0 2px 16px; padding: 0 6px; border-radius: 3px; background: var(--page); color: var(--text); }
.loss { color: var(--red); }
.command, .explain, .mute { margin: 0; padding: 8px 12px; border-radius: 6px; background: var(--page); white-space: pre-wrap; user-select: all; }
.log { margin-top: 8px; border-collapse: separate; border-spacing: 1px 3px; font-size: 10px; white-space: nowrap; }
.log th { padding: 2px 6px 0 0; color: var(--dim); font-size: 12px; font-weight: normal; }
.log td { min-width: 13px; padding: 3px 1px; border-radius: 2px; text-align: center; }
.covered { background: var(--purple-tint); }
.durable { background: var(--green-tint); }
.volatile { background: var(--amber-tint); }
.missing { background: var(--red); color: var(--card); }
.absent { outline: 1px dashed var(--rule); outline-offset: -1px; color: transparent; }
.legend { font-size: 12px; }
.legend i { display: inline-block; width: 14px; height: 10px; margin: 0 4px 0 9px; border-radius: 2px; }
.legend i:first-child { margin-left: 0; }
.legend span { margin-left: 9px; }
.legend .line { height: 2px; background: currentColor; vertical-align: middle; }
.legend .tick { width: 3px; background: currentColor; }
.legend .diamond { width: 6px; height: 6px; border-radius: 0; background: currentColor; transform: rotate(45deg); }
.diagram { display: flex; border: 1px solid var(--rule); border-radius: 6px; }
.diagram svg { display: block; flex: none; direction: ltr; }
/* A right-to-left container opens at its right edge, where the violation is. */
.timeline { direction: rtl; }
svg text { font-size: 11px; }
.axis { fill: var(--dim); }
.node { fill: var(--text); font-size: 15px; font-weight: 700; }
.grid { stroke: var(--rule); stroke-dasharray: 3 3; }
.step { fill: var(--page); stroke: var(--rule); }
.lane { stroke: var(--dim); stroke-opacity: .5; }
.band-leader { fill: var(--blue-tint); background: var(--blue-tint); }
.band-installing { fill: var(--purple-tint); background: var(--purple-tint); }
.band-recovering { fill: var(--amber-tint); background: var(--amber-tint); }
.band-down { fill: var(--red-tint); background: var(--red-tint); }
g { fill: currentColor; }
g line { stroke: currentColor; stroke-opacity: .55; }
g:hover line { stroke-width: 2.5; stroke-opacity: 1; }
.vote { color: var(--amber); }
.append { color: var(--blue); }
.chunk, .marker-snapshot { color: var(--purple); }
.marker-write { color: var(--dim); }
.marker-sync, .marker-claim { color: var(--green); }
.marker-crash, .marker-violation { color: var(--red); font-weight: 700; }
.marker-crash path { stroke: currentColor; stroke-width: 3.5; stroke-linecap: round; }
.label { text-anchor: middle; stroke: var(--card); stroke-width: 4; paint-order: stroke; stroke-linejoin: round; }
.sign { fill: var(--card); font-size: 13px; text-anchor: middle; }
#chance circle { fill: var(--blue); }
#excerpt { min-width: 760px; font-size: 13px; }
#excerpt td:last-child { width: 200px; font-size: 11px; }
#excerpt summary { padding-left: 0; }
#excerpt .entry-step { background: var(--page); font-weight: 600; }
#excerpt :is(.entry-preemption, .entry-fault) { background: var(--amber-tint); }
.badge.needed { background: var(--blue); color: var(--card); }
:is(#growth, #chance) polyline { fill: none; stroke: var(--blue); stroke-width: 2; stroke-linejoin: round; }
#situations { display: grid; grid-template-columns: repeat(auto-fill, minmax(260px, 1fr)); gap: 6px; font-size: 13px; }
#situations div { position: relative; padding: 6px 10px 8px; border: 1px solid var(--rule); border-radius: 6px; background: var(--card); overflow: hidden; }
#situations b { display: block; }
#situations .unreached { border: 1px dashed var(--amber); background: var(--amber-tint); }
#situations .required { border-color: var(--red); background: var(--red-tint); }
.share { position: absolute; bottom: 0; left: 0; min-width: 3px; height: 3px; background: var(--green); }
</style>
