@import static io.crashpoint.scenario.setting.ValueType.formatName
@param io.crashpoint.model.Severity severity
<span class="badge ${formatName(severity)}">${formatName(severity).replace('-', ' ')}</span>
