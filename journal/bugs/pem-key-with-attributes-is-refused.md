# A coordinator refuses a key as `openssl pkcs12` writes it

- State: fixed
- Found by: an independent model tester
- Test: `TlsTest.readsKeyAmongOtherPemTextAndNamesWrongLabel`

## Symptom

It exited with a Base64 error that named no file.

## Cause

The whole file was decoded, including the text before the key.

## Fix

Only the key's block is decoded. Another kind of key is refused by its label, with the command that converts it.
