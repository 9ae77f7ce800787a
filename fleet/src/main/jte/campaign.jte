@import io.crashpoint.fleet.page.CampaignView
@import static io.crashpoint.fleet.page.CampaignView.formatDuration
@import static io.crashpoint.report.Formats.*
@import io.crashpoint.ledger.*
@import static io.crashpoint.scenario.step.ValueType.formatName
@param CampaignView view
!{CampaignStatus status = view.status();}
!{CampaignSnapshot snapshot = view.entry().snapshot();}
!{CampaignOutcome outcome = view.getOutcome();}
!{String state = view.getState().replace('-', ' ');}
@template.layout(title = (outcome == null ? state : view.getVerdict()) + " · " + status.id(), reloads = outcome == null, body = @`
<header class="${outcome == null ? "state-" + view.getState() : "result-" + view.getVerdict()}">
  <p class="context"><a href="/">Campaigns</a> / <code>${status.id()}</code> · target <b>${status.target()}</b>
    @if(snapshot != null) · build <code>${snapshot.buildId()}</code> · seed ${snapshot.seed()}@endif</p>
  <h1>
    @if(outcome != null)<span id="verdict" class="status">${view.getVerdict()}</span>@endif
    <span id="state" class="${outcome == null ? "status" : "headline"}">${state}</span>
  </h1>
  @if(!view.describeStall().isEmpty())
    <p class="alert" id="stall" role="alert">${view.describeStall()}</p>
  @elseif(view.getState().equals("queued"))
    <p>The workers are executing campaigns with a higher priority, fewer runs or an earlier submission.</p>
  @endif
  @if(view.isRunning())
    <progress max="100" value="${view.getProgressPercent()}" aria-label="progress"></progress>
  @elseif(outcome != null)
    <p>${outcome.headline()}</p>
    @for(String check : outcome.failedChecks())<p class="alert">${check}</p>@endfor
    <a class="button" href="/campaigns/${status.id()}/report">Open the report</a>
  @else
    @if(status.state() == CampaignState.FAILED)<p>Most of its runs ended in errors.</p>@endif
    @if(status.state() == CampaignState.ROLLED_BACK)<p>The ledger was restored from a copy that lacks some of its results.</p>@endif
    <p class="alert" id="unreported">No verdict yet: <code>check</code> confirms the findings and uploads the report. If it is no longer
      running, repeat its command with <code>--attach ${status.id()}</code>.</p>
  @endif
  <dl class="counts">
    <div><dt>runs</dt><dd id="runs">${view.formatRuns()}</dd></div>
    @if(view.isRunning())
      <div><dt>runs a second</dt><dd id="rate">${formatDecimal(view.getRunsPerSecond())}</dd></div>
      <div><dt>workers</dt><dd id="workers">${formatNumber(view.getWorkerCount())} of ${formatNumber(view.getFleetSize())}</dd></div>
      <div><dt>time left</dt><dd id="time-left">${view.formatTimeLeft()}</dd></div>
    @endif
    @if(status.timeLimitMillis() > 0)<div><dt>time limit</dt><dd>${formatDuration(status.timeLimitMillis())}</dd></div>@endif
    <div><dt>submitted</dt><dd>${formatDuration(status.ageMillis())} ago</dd></div>
    <div><dt>retried runs</dt><dd>${formatNumber(status.retriedRunCount())}</dd></div>
    @if(snapshot != null && snapshot.undecidedRunCount() > 0)
      <div class="warning"><dt>errors and inconclusive runs</dt><dd>${formatNumber(snapshot.undecidedRunCount())}</dd></div>
    @endif
  </dl>
</header>
<main>
<h2>${outcome == null ? "Violations so far" : "Findings"} <span id="severities">@template.severities(view)</span></h2>
<section class="card">
  @if(outcome == null && !view.listFindings().isEmpty())
    <p class="note">Not yet shrunk, confirmed or compared with mutes. Several groups may have one cause.</p>
  @endif
  @for(FindingSummary finding : view.listFindings())
    <div class="group">
      <span class="badge ${formatName(finding.severity())}">${formatName(finding.severity()).replace('-', ' ')}</span>
      @if(finding.muted())<span class="badge">muted</span>@endif
      @if(outcome == null)<code>${finding.id()}</code>@else<a href="/campaigns/${status.id()}/report#${finding.id()}"><code>${finding.id()}</code></a>@endif
      <span class="note">${formatCount(finding.runCount(), "run")}</span>
      <p>${replaceControlCharacters(finding.message())}</p>
      <span class="note">seed <code>${finding.seed()}</code></span>
    </div>
  @else
    ${outcome == null ? "None in the rounds that have closed." : "None."}
  @endfor
</section>
</main>
`)
