# 970: A deploy dropped the secret of a promoted preview of the first release

**Found by** the `maintenance` tester. The first release had deployed a preview with a new secret, and then a hotfix. After the upgrade and the preview's promotion, the next deploy lacked the secret.

**Cause.** [747](747-rollback-revived-a-removed-secret.md) assumed that each revision derives from the previous number, so the hotfix looked like a removal. A related mistake, also in the last release: a secret that the hotfix had inherited got the hotfix's version, and replaced a value that the preview had rotated.

**Fix.** Removals are derived along the rollback stack, which lists the former primary revisions. A secret's version is the lowest revision with its ciphertext.

**Test.** `TestPromotionAppliesSecretOfFirstRelease`.

**Cost.** A deploy of a service with secrets reads the retained specs twice. The first release stored no base revision, so two of its histories remain ambiguous. Of two previews that were promoted in order, the second counts as a removal of the first one's secret. A removal goes undetected if traffic then returned to a revision that predates the secret, and the removing revision left the stack.
