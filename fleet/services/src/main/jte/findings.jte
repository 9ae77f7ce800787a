@import io.crashpoint.fleet.page.HistoryView
@import io.crashpoint.task.history.*
@import static io.crashpoint.fleet.page.CampaignView.*
@param HistoryView view
!{java.util.List<FindingHistory> findings = view.listFindings();}
@template.layout(title = "Findings", reloads = false, body = @`
<p class="context">Crashpoint · <a href="/">Campaigns</a></p>
<h1>Findings</h1>
<form action="/findings"><p>
  <select name="series" aria-label="series">@for(String series : view.allSeries())<option value="${series}" selected="${series.equals(view.series())}">${series}</option>@endfor</select>
  <select name="severity" aria-label="severity"><option value="">any severity</option>@for(String severity : HistoryView.SEVERITIES)<option selected="${severity.equals(view.severity())}">${severity}</option>@endfor</select>
  <select name="state" aria-label="state"><option value="">any state</option>@for(String state : HistoryView.STATES)<option selected="${state.equals(view.state())}">${state}</option>@endfor</select>
  <input name="text" value="${view.text()}" aria-label="text" placeholder="title, owner or profile">
  <label><input type="checkbox" name="defaults" checked="${view.defaultsOnly()}"> with default settings</label>
  <button>Filter</button>
</p></form>
<main class="card">
@for(FindingHistory finding : findings.stream().limit(HistoryView.MAX_LISTED_COUNT).toList())
  !{FindingFacts facts = finding.facts();}
  <div class="group" id="${facts.id()}">
    <span class="badge ${facts.severity()}">${facts.severity().replace('-', ' ')}</span> <span class="badge">${view.getState(finding)}</span>
    <b>${replaceControlCharacters(facts.title())}</b>
    @if(!facts.owner().isEmpty()) · ${facts.owner()}@endif
    @if(facts.hasTicketUrl()) · <a href="${facts.ticket()}">${facts.ticket()}</a>@elseif(!facts.ticket().isEmpty()) · ${facts.ticket()}@endif
    <div class="note">${facts.describeSettings()} · <code>${facts.id()}</code> · ${String.join(", ", facts.profiles())}</div>
    <div class="note">First seen on ${finding.first().formatDate()} in <a href="/?filter=${finding.first().build()}"><code>${finding.first().build()}</code></a>,
      last on ${finding.last().formatDate()} in <a href="/?filter=${finding.last().build()}"><code>${finding.last().build()}</code></a></div>
    <div class="rates">@for(Night night : view.history().listRecentNights())<span title="${night.date()}, build ${night.build()}, ${night.runCount()} runs">${finding.formatRate(night)}</span> @endfor</div>
  </div>
@else
  No finding matches.
@endfor
@if(findings.size() > HistoryView.MAX_LISTED_COUNT)<p>${formatCount(findings.size() - HistoryView.MAX_LISTED_COUNT, "further finding")} match. Narrow the filters to see them.</p>@endif
</main>
<footer>The last line of a finding has its share of the runs in each recent campaign, the oldest first.</footer>
`)
