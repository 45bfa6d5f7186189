/usr/sbin/php-fpm[0-9]* --nodaemonize --fpm-config php-fpm.conf &
until [ -S /tmp/php.sock ]; do sleep 0.01; done
/usr/sbin/nginx -e stderr -c "$PWD/nginx.conf" &
trap 'kill $(cat /tmp/nginx.pid /tmp/php.pid); wait; echo shutdown complete' TERM
wait
