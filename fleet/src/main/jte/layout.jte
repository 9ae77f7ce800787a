@import io.crashpoint.report.html.HtmlReport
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
$unsafe{HtmlReport.renderStyle()}
<style>
.state-running, .state-queued { --accent: var(--blue); }
.state-finished, .state-time-limit-reached, .state-cancelled { --accent: var(--dim); }
.state-stalled, .result-inconclusive { --accent: var(--amber); }
.state-failed, .state-rolled-back, .result-violation, .result-error { --accent: var(--red); }
.result-pass { --accent: var(--green); }
.status { display: inline-block; margin-right: 10px; color: var(--accent); font-weight: 700; }
.status::first-letter { text-transform: uppercase; }
#state { display: inline-block; }
header .counts { display: grid; grid-template-columns: repeat(auto-fit, minmax(140px, 1fr)); gap: 10px 16px; margin: 12px 0 0; padding: 0; border: 0; }
header .counts dd { font-size: 18px; }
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
