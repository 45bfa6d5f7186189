package store

var LoadMirror = (*Store).loadMirror
