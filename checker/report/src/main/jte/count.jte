@import io.crashpoint.report.Formats
@param String name
@param long count
@param boolean isWarning
<div class="${isWarning && count > 0 ? "warning" : "plain"}"><dt>${name}</dt><dd>${Formats.formatNumber(count)}</dd></div>
