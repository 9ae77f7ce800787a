@import io.crashpoint.fleet.page.CampaignView
@import static io.crashpoint.fleet.page.CampaignView.*
@param java.util.List<CampaignView> views
@param int omittedCount
@param int workerCount
@template.layout(title = "Campaigns", reloads = true, body = @`
<p class="context">Crashpoint · <span id="fleet-size">${formatCount(workerCount, "worker")} in contact</span></p>
<h1>Campaigns</h1>
<main>
@for(CampaignView view : views)
  <section id="campaign-${view.status().id()}" class="card campaign ${view.getStyleClass()}">
    <div>
      @if(!view.getVerdict().isEmpty())<span class="status">${view.getVerdict().replace('-', ' ')}</span>@endif
      <span class="status state-${view.getState()}">${view.getState().replace('-', ' ')}</span><br>
      <a href="/campaigns/${view.status().id()}"><code>${view.status().id()}</code></a> @template.labels(view.status())
    </div>
    <div>
      ${view.formatRuns()} runs @if(view.isRunning()) · <span class="fact">${view.formatRate()} a second</span> · <span class="fact">${formatCount(view.status().activity().workerCount(), "worker")}</span>@endif<br>
      <span class="note">submitted ${formatDuration(view.status().ageMillis())} ago @if(view.isRunning()) · <span class="fact">time left: ${view.formatTimeLeft()}</span>@endif</span>
    </div>
    <div>
      @if(!view.countFindings().isEmpty())@template.severities(view)<br>@endif
      @if(!view.getVerdict().isEmpty())
        <a href="${view.locateFile("report.html")}">Report</a>
      @elseif(view.isRunning())
        <span class="note">${formatCount(view.status().progress().violatingRunCount(), "violating run")} so far</span>
      @else
        <span class="note">no verdict</span>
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
