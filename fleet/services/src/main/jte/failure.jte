@param String title
@param String message
@template.layout(title = title, reloads = true, body = @`
<header>
  <p class="context"><a href="/">Campaigns</a></p>
  <h1>${title}</h1>
  <p>${message}</p>
</header>
`)
