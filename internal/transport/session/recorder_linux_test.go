package session

func (r recorder) OnEarlyEnd(trailers []byte) { r("early end " + string(trailers)) }
func (r recorder) OnCause(cause string)       { r("cause " + cause) }
