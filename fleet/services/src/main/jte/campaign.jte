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
  @if(!view.describeOldestTask().isEmpty())<p class="note" id="oldest-task">${replaceControlCharacters(view.describeOldestTask())}</p>@endif
  @if(view.isRunning())
    <progress max="100" value="${view.getProgressPercent()}" aria-label="progress"></progress>
  @elseif(outcome != null)
    <p>${outcome.headline()}</p>
    @for(String check : outcome.failedChecks())<p class="alert">${check}</p>@endfor
    <a class="button" href="${view.locateFile("report.html")}">Open the report</a>
    <p class="note" id="attach">To replay a finding, download the campaign with <code>crashpoint check --attach ${status.id()} --coordinator URL</code>.</p>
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
      @if(!progress.findings().isEmpty())<div><dt>since a new finding</dt><dd>${formatDuration(status.growthAges().findingAgeMillis())}</dd></div>@endif
      @if(progress.recoveredStateCount() > 0)<div><dt>since a new recovered state</dt><dd>${formatDuration(status.growthAges().stateAgeMillis())}</dd></div>@endif
    @endif
    @if(status.timeLimitMillis() > 0)<div><dt>time limit</dt><dd>${formatDuration(status.timeLimitMillis())}</dd></div>@endif
    <div><dt>submitted</dt><dd>${view.formatDate()}</dd></div>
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
  @for(FindingProgress finding : progress.findings().stream().limit(MAX_LISTED_COUNT).toList())
    <div class="group">
      <span class="badge ${finding.severity()}">${finding.severity().replace('-', ' ')}</span>
      <span class="badge">${finding.confirmed() ? "confirmed" : "not confirmed"}</span>
      @if(view.getComparisons().containsKey(finding.id()))<span class="badge comparison">${view.getComparisons().get(finding.id()).status()}</span>@endif
      @if(finding.muted())<span class="badge">muted</span>@endif
      @if(outcome == null || !finding.confirmed())<code>${finding.id()}</code>@else<a href="${view.locateFinding(finding.id())}"><code>${finding.id()}</code></a>@endif
      <span class="note">${formatCount(finding.runCount(), "run")}</span>
      <p>${replaceControlCharacters(finding.message())}</p>
      <span class="note">seed <code>${finding.seed()}</code></span>
    </div>
  @else
    @if(progress.violatingRunCount() > 0)${formatCount(progress.violatingRunCount(), "run")} violated a rule.@else${view.isRunning() ? "None so far." : "None."}@endif
  @endfor
  @if(progress.findings().size() > MAX_LISTED_COUNT)<p class="note">The report also lists the other ${formatNumber(progress.findings().size() - MAX_LISTED_COUNT)}.</p>@endif
</section>
!{var absentFindings = view.getComparisons().entrySet().stream().filter(entry -> entry.getValue().absent()).limit(MAX_LISTED_COUNT).toList();}
@if(!absentFindings.isEmpty())
  <h2>Earlier findings</h2>
  <section class="card" id="earlier">
    @for(var entry : absentFindings)
      <div class="group"><span class="badge">${entry.getValue().status()}</span> <code>${entry.getKey()}</code>
        <p>${replaceControlCharacters(entry.getValue().title())}</p></div>
    @endfor
  </section>
@endif
@if(outcome != null)
  <h2>Files</h2>
  <section class="card" id="files">
    @for(String path : outcome.files().keySet().stream().sorted(java.util.Comparator.comparing(name -> name.contains("/"))).limit(MAX_LISTED_COUNT).toList())<a href="${view.locateFile(path)}"><code>${path}</code></a>@endfor
  </section>
@endif
</main>
`)
