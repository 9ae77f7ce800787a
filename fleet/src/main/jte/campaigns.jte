@import io.crashpoint.fleet.page.CampaignView
@import static io.crashpoint.fleet.page.CampaignView.formatDuration
@import static io.crashpoint.report.Formats.*
@param java.util.List<CampaignView> views
@param int omittedCount
@param int workerCount
@template.layout(title = "Campaigns", reloads = true, body = @`
<p class="context">Crashpoint · <span id="fleet-size">${formatCount(workerCount, "worker")} in contact</span></p>
<h1>Campaigns</h1>
<main>
@for(CampaignView view : views)
  <section id="campaign-${view.status().id()}" class="card campaign ${view.getVerdict().isEmpty() ? "state-" + view.getState() : "result-" + view.getVerdict()}">
    <div>
      @if(!view.getVerdict().isEmpty())<span class="status">${view.getVerdict()}</span>@endif
      <span class="status state-${view.getState()}">${view.getState().replace('-', ' ')}</span><br>
      <a href="/campaigns/${view.status().id()}"><code>${view.status().id()}</code></a> · <b>${view.status().target()}</b>
    </div>
    <div>
      ${view.formatRuns()} runs @if(view.isRunning()) · <span class="fact">${formatDecimal(view.getRunsPerSecond())} a second</span> · <span class="fact">${formatCount(view.getWorkerCount(), "worker")}</span>@endif<br>
      <span class="note">submitted ${formatDuration(view.status().ageMillis())} ago @if(view.isRunning()) · <span class="fact">time left: ${view.formatTimeLeft()}</span>@endif</span>
    </div>
    <div>
      @if(!view.countFindings().isEmpty())@template.severities(view)<br>@endif
      @if(view.getOutcome() != null)
        <a href="/campaigns/${view.status().id()}/report">Report</a>
      @else
        <span class="note">${view.isRunning() ? (view.listFindings().isEmpty() ? "no violation so far" : "not yet confirmed") : "not reported, so no verdict"}</span>
      @endif
    </div>
    @if(!view.describeStall().isEmpty())<p class="alert">${view.describeStall()}</p>@endif
  </section>
@else
  <section class="card">The ledger has no campaign. Submit one with <code>crashpoint check --coordinator URL</code>.</section>
@endfor
@if(omittedCount > 0)<p class="note"><code>crashpoint fleet list</code> also shows ${formatCount(omittedCount, "older campaign")}.</p>@endif
</main>
`)
