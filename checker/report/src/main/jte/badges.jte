@import io.crashpoint.report.*
@import static io.crashpoint.scenario.setting.ValueType.formatName
@param CampaignReport report
@param ReportedFinding finding
!{String severity = formatName(finding.getRule().getSeverity());}
<span class="badge ${severity}">${severity.replace('-', ' ')}</span>
@if(report.earlierFindings() != null)
  <span class="badge ${formatName(report.getStatus(finding))}">${formatName(report.getStatus(finding))}</span>
@endif
@if(report.isMuted(finding))<span class="badge muted">muted</span>@endif
