@import io.crashpoint.report.*
@import static io.crashpoint.report.Formats.*
@import static io.crashpoint.scenario.setting.ValueType.formatName
@param CampaignReport report
@param ReportedGroup group
<div class="group">
  <div>
    @if(!group.findings().isEmpty())
      <span class="badge ${formatName(group.getSeverity())}">${formatName(group.getSeverity()).replace('-', ' ')}</span>
    @endif
    @if(report.earlierFindings() != null)<span class="badge ${formatName(group.status())}">${group.status().getLabel()}</span>@endif
    @if(report.isMuted(group))<span class="badge muted">muted</span>@endif
    <b>${group.getTitle()}</b>
  </div>
  <ul>
    @for(ReportedFinding finding : group.findings())
      <li><a href="#${finding.getId()}"><code>${finding.getSignature()}</code></a>
        <span class="note">${formatCount(finding.getRunCount(), "run")}${report.isMuted(finding) ? ", muted" : ""}</span></li>
    @endfor
    @for(EarlierFinding earlier : group.absentFindings())
      <li class="note"><code>${earlier.id()}</code> is ${earlier.status().getLabel()}: ${earlier.detail()}</li>
    @endfor
  </ul>
</div>
