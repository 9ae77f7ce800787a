@import io.crashpoint.fleet.page.CampaignView
@import static io.crashpoint.fleet.page.CampaignView.*
@import io.crashpoint.ledger.message.CampaignStatus
@import io.crashpoint.task.*
@param CampaignView view
!{CampaignStatus status = view.status();}
!{CampaignProgress progress = status.progress();}
!{CampaignOutcome outcome = status.outcome();}
!{String state = view.getState().replace('-', ' ');}
@template.layout(title = (outcome == null ? state : view.getVerdict()) + " · " + status.id(), reloads = view.isRunning(), body = @`
<header class="${view.getStyleClass()}">
  <p class="context"><a href="/">Campaigns</a> / <code>${status.id()}</code> @template.labels(status)</p>
  <h1>
    @if(outcome != null)<span id="verdict" class="status">${view.getVerdict().replace('-', ' ')}</span>@endif
    <span id="state" class="${outcome == null ? "status" : "headline"}">${state}</span>
  </h1>
  @if(!view.describeStall().isEmpty())
    <p class="alert" id="stall" role="alert">${view.describeStall()}</p>
  @elseif(state.equals("queued"))
    <p>No worker has taken a task: they are busy with other campaigns, or about to lose contact. This time does not count against a time limit.</p>
  @elseif(state.equals("finishing"))
    <p>The search has ended. The workers are finishing its last runs, the findings and the report.</p>
  @endif
  @if(view.isRunning())
    <progress max="100" value="${view.getProgressPercent()}" aria-label="progress"></progress>
  @elseif(outcome != null)
    <p>${outcome.headline()}</p>
    @for(String check : outcome.failedChecks())<p class="alert">${check}</p>@endfor
    <a class="button" href="${view.locateFile("report.html")}">Open the report</a>
  @else
    <p class="alert" id="stop-cause">The campaign has no verdict: ${status.stopCause()}.</p>
  @endif
  <dl class="counts">
    <div><dt>runs</dt><dd id="runs">${view.formatRuns()}</dd></div>
    @if(progress.fullSizeRunCount() > 0)<div><dt>full-size runs</dt><dd>${formatNumber(progress.fullSizeRunCount())}</dd></div>@endif
    @if(progress.recoveredStateCount() > 0)<div><dt>recovered states</dt><dd>${formatNumber(progress.recoveredStateCount())}</dd></div>@endif
    @if(view.isRunning())
      <div><dt>runs a second</dt><dd id="rate">${view.formatRate()}</dd></div>
      <div><dt>workers</dt><dd id="workers">${formatNumber(status.activity().workerCount())} of ${formatNumber(status.activity().fleetSize())}</dd></div>
      <div><dt>time left</dt><dd id="time-left">${view.formatTimeLeft()}</dd></div>
    @endif
    @if(status.timeLimitMillis() > 0)<div><dt>time limit</dt><dd>${formatDuration(status.timeLimitMillis())}</dd></div>@endif
    <div><dt>submitted</dt><dd>${formatDuration(status.ageMillis())} ago</dd></div>
    <div><dt>retried tasks</dt><dd>${formatNumber(status.activity().retriedTaskCount())}</dd></div>
    @if(progress.violatingRunCount() > 0)
      <div class="warning"><dt>violating runs</dt><dd>${formatNumber(progress.violatingRunCount())}</dd></div>
    @endif
    @if(progress.undecidedRunCount() > 0)
      <div class="warning"><dt>errors and inconclusive runs</dt><dd>${formatNumber(progress.undecidedRunCount())}</dd></div>
    @endif
  </dl>
</header>
<main>
<h2>${view.isRunning() ? "Findings so far" : "Findings"} <span id="severities">@template.severities(view)</span></h2>
<section class="card">
  @for(FindingProgress finding : progress.findings())
    <div class="group">
      <span class="badge ${finding.severity()}">${finding.severity().replace('-', ' ')}</span>
      <span class="badge">${finding.confirmed() ? "confirmed" : "not confirmed"}</span>
      @if(finding.muted())<span class="badge">muted</span>@endif
      @if(outcome == null)<code>${finding.id()}</code>@else<a href="${view.locateFile("report.html")}#${finding.id()}"><code>${finding.id()}</code></a>@endif
      <span class="note">${formatCount(finding.runCount(), "run")}</span>
      <p>${replaceControlCharacters(finding.message())}</p>
      <span class="note">seed <code>${finding.seed()}</code></span>
    </div>
  @else
    @if(progress.violatingRunCount() > 0)${formatCount(progress.violatingRunCount(), "run")} violated a rule.@else${view.isRunning() ? "None so far." : "None."}@endif
  @endfor
</section>
@if(outcome != null)
  <h2>Files</h2>
  <section class="card" id="files">
    @for(String path : outcome.files().keySet())<a href="${view.locateFile(path)}"><code>${path}</code></a>@endfor
  </section>
@endif
</main>
`)
