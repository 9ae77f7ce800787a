@import io.crashpoint.fleet.page.CampaignView
@import static io.crashpoint.fleet.page.CampaignView.*
@param java.util.List<CampaignView> views
@param String filter
@param long nextOffset
@param long olderCount
@param int workerCount
@param boolean searching
@template.layout(title = "Campaigns", reloads = !searching, body = @`
<p class="context">Crashpoint · <span id="fleet-size">${formatCount(workerCount, "worker")} in contact</span> · <a href="/findings">Findings</a></p>
<h1>Campaigns</h1>
@if(searching)
  <form action="/"><p><input name="filter" value="${filter}" aria-label="filter" placeholder="target, build, jar or id" autofocus> <button>Filter</button> <a href="/">All campaigns</a></p></form>
@else
  <p><a href="/?filter=">Filter</a></p>
@endif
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
      <span class="note">submitted ${view.formatDate()} @if(view.isRunning()) · <span class="fact">time left: ${view.formatTimeLeft()}</span>@endif</span>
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
    @if(!view.describeStall().isEmpty())<p class="alert">${view.describeStall()} ${replaceControlCharacters(view.describeOldestTask())}</p>@endif
  </section>
@else
  <section class="card">@if(searching)No campaign matches.@else The ledger has no campaign. Submit one with <code>crashpoint check --coordinator URL</code>.@endif</section>
@endfor
@if(olderCount > 0)<p><a href="/?offset=${nextOffset}&amp;filter=${java.net.URLEncoder.encode(filter, java.nio.charset.StandardCharsets.UTF_8)}">${formatCount(olderCount, "older campaign")}</a></p>@endif
</main>
`)
