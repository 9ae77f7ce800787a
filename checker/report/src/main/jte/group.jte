@import io.crashpoint.report.*
@import io.crashpoint.task.history.*
@import static io.crashpoint.report.Formats.*
@import static io.crashpoint.scenario.setting.ValueType.formatName
@param CampaignReport report
@param WorkList workList
@param ReportedGroup group
<div class="group">
  @if(group.findings().size() != 1 || !group.givenTitle().isEmpty())
    <div>
      @if(report.hasStatuses())<span class="badge ${formatName(group.status())}">${group.status().getLabel()}</span>@endif
      @if(report.isMuted(group))<span class="badge muted">muted</span>@endif
      <b>@if(group.findings().isEmpty() || !group.givenTitle().isEmpty())${group.getTitle()}@else${group.findings().size()} findings that probably have one bug@endif</b>
    </div>
  @endif
  @for(ReportedFinding finding : group.findings())
    !{EarlierFinding rerun = report.findEarlier(finding).orElse(null);}
    !{FindingHistory history = workList.getHistory(finding);}
    !{FindingFacts facts = history.facts();}
    <div class="entry" id="${finding.getId()}">
      @template.severity(finding.getSeverity())
      @if(report.hasStatuses())<span class="badge ${formatName(report.getStatus(finding))}">${report.getStatus(finding).getLabel()}</span>@endif
      @if(report.isMuted(finding))<span class="badge muted">muted</span>@endif
      <a href="findings/${finding.getPageName()}">${finding.finding().cause().title()}</a>
      @if(!facts.owner().isEmpty()) · <span class="owner">${facts.owner()}</span>@endif
      @if(facts.hasTicketUrl()) · <a class="ticket" href="${facts.ticket()}">${facts.ticket()}</a>@elseif(!facts.ticket().isEmpty()) · <span class="ticket">${facts.ticket()}</span>@endif
      <div class="note"><span class="settings ${facts.occursWithDefaults() ? "default" : "changed-settings"}">${facts.describeSettings()}</span> · <code>${finding.getId()}</code> · ${formatCount(finding.getRunCount(), "run")} of
        <span class="profiles">${String.join(", ", finding.finding().group().profiles())}</span>
        @if(report.gate() != null) · ${report.describeOrigin(finding).get()}@elseif(rerun != null) · rerun: ${rerun.detail()}@endif
        @if(!report.describeMute(finding).isEmpty()) · ${report.describeMute(finding)}@endif</div>
      @if(workList.getHistory().nights().size() > 1)@template.history(history, workList.getHistory().listRecentNights())@endif
    </div>
  @endfor
  @for(EarlierFinding earlier : group.absentFindings())
    <div class="entry note"><code>${earlier.id()}</code> is ${earlier.status().getLabel()}: ${earlier.detail()}</div>
  @endfor
</div>
