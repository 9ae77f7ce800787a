@param String title
@param boolean reloads
@param gg.jte.Content body
<!DOCTYPE html>
<html lang="en">
<head>
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
@if(reloads)<meta http-equiv="refresh" content="5">@endif
<title>${title} · Crashpoint</title>
<style>
:root {
  color-scheme: light dark;
  --page: #f4f5f7; --card: #fff; --text: #1c2330; --dim: #5d6778; --rule: #dfe3e9;
  --red: #c4262e; --amber: #9a6200; --green: #1a7a45; --blue: #2760c4; --red-tint: #fde8e8; --amber-tint: #fdf0d2;
}
@raw
@media (prefers-color-scheme: dark) {
  :root {
    --page: #13161c; --card: #1c212a; --text: #e3e7ee; --dim: #9aa4b5; --rule: #333b48;
    --red: #ff7b7f; --amber: #e8b24a; --green: #5fcf90; --blue: #7fabff; --red-tint: #47232a; --amber-tint: #41351b;
  }
}
@endraw
body { max-width: 1120px; margin: 0 auto; padding: 20px 16px; background: var(--page); color: var(--text); font: 14px/1.45 system-ui, sans-serif; overflow-wrap: anywhere; }
code { font: 12px/1.5 ui-monospace, Menlo, Consolas, monospace; }
a { color: var(--blue); }
h1 { margin: 4px 0 14px; font-size: 28px; }
h2 { margin: 28px 0 10px; font-size: 18px; }
p { margin: 6px 0; }
footer { margin: 24px 0; }
footer, .note, .context, dt { color: var(--dim); }
header, .card { --accent: var(--amber); margin-bottom: 12px; padding: 14px 16px; border: 1px solid var(--rule); border-radius: 8px; background: var(--card); }
header { border-top: 6px solid var(--accent); }
.headline { font-size: 19px; font-weight: normal; }
.badge { padding: 1px 8px; border-radius: 10px; background: var(--rule); font-size: 12px; font-weight: 600; white-space: nowrap; }
.badge:is(.inconsistency, .violation) { background: var(--red-tint); color: var(--red); }
.badge:is(.unsafe-protocol, .unavailability) { background: var(--amber-tint); color: var(--amber); }
.badge.data-loss { background: var(--red); color: var(--card); }
.warning dd { color: var(--red); }
#files { columns: 320px; }
#files a { display: block; }
.state-running, .state-finishing, .state-queued { --accent: var(--blue); }
.state-finished, .state-cancelled { --accent: var(--dim); }
.state-stalled, .result-inconclusive { --accent: var(--amber); }
.state-failed, .state-rolled-back, .result-violation, .result-error { --accent: var(--red); }
.result-pass { --accent: var(--green); }
.status { display: inline-block; margin-right: 10px; color: var(--accent); font-weight: 700; }
.status::first-letter { text-transform: uppercase; }
#state { display: inline-block; }
header .counts { display: grid; grid-template-columns: repeat(auto-fit, minmax(140px, 1fr)); gap: 10px 16px; margin: 12px 0 0; }
header .counts dd { margin: 0; font-size: 18px; font-weight: 600; }
select { max-width: 100%; }
.rates span { display: inline-block; min-width: 52px; font-size: 12px; }
.fact { white-space: nowrap; }
progress { display: block; width: 100%; height: 14px; accent-color: var(--accent); }
.alert { margin: 10px 0; padding: 8px 12px; border-left: 4px solid var(--amber); border-radius: 4px; background: var(--amber-tint); }
.button { display: inline-block; margin: 4px 0; padding: 7px 14px; border-radius: 6px; background: var(--blue); color: var(--card); font-weight: 600; text-decoration: none; }
.campaign { display: grid; grid-template-columns: repeat(auto-fit, minmax(min(100%, 280px), 1fr)); gap: 4px 24px; border-left: 6px solid var(--accent); }
.campaign .alert { grid-column: 1 / -1; margin: 4px 0 0; }
.campaign .status { font-size: 16px; }
.group + .group { margin-top: 10px; padding-top: 10px; border-top: 1px solid var(--rule); }
</style>
</head>
<body>
${body}
@if(reloads)<footer>This page reloads every 5 seconds. Every coordinator of the fleet serves it.</footer>@endif
</body>
</html>
