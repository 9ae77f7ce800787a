@import io.crashpoint.report.*
@import static io.crashpoint.report.Formats.*
@import static io.crashpoint.scenario.setting.ValueType.formatName
@param CampaignReport report
@param ReportedGroup group
<div class="group">
  @if(group.findings().size() != 1)
    <div>
      @if(report.hasStatuses())<span class="badge ${formatName(group.status())}">${group.status().getLabel()}</span>@endif
      @if(report.isMuted(group))<span class="badge muted">muted</span>@endif
      <b>@if(group.findings().isEmpty())${group.getTitle()}@else${group.findings().size()} findings that probably have one bug@endif</b>
    </div>
  @endif
  @for(ReportedFinding finding : group.findings())
    !{EarlierFinding rerun = report.findEarlier(finding).orElse(null);}
    <div class="entry" id="${finding.getId()}">
      @template.severity(finding.getRule().getSeverity())
      @if(report.hasStatuses())<span class="badge ${formatName(report.getStatus(finding))}">${report.getStatus(finding).getLabel()}</span>@endif
      @if(report.isMuted(finding))<span class="badge muted">muted</span>@endif
      <a href="findings/${finding.getPageName()}">${finding.finding().cause().title()}</a>
      <div class="note"><code>${finding.getId()}</code> · ${formatCount(finding.getRunCount(), "run")} of
        <span class="profiles">${String.join(", ", finding.finding().group().profiles())}</span>
        @if(report.gate() != null) · ${report.describeOrigin(finding).get()}@elseif(rerun != null) · rerun: ${rerun.detail()}@endif
        @if(!report.describeMute(finding).isEmpty()) · ${report.describeMute(finding)}@endif</div>
    </div>
  @endfor
  @for(EarlierFinding earlier : group.absentFindings())
    <div class="entry note"><code>${earlier.id()}</code> is ${earlier.status().getLabel()}: ${earlier.detail()}</div>
  @endfor
</div>
