<?php
declare(strict_types=1);

function queryDigest(string $seed): string {
    $url = getenv('DATABASE_URL');
    return $url ? pg_fetch_result(pg_query_params(pg_pconnect($url), 'SELECT md5($1)', [$seed]), 0, 0) : md5($seed);
}

echo match ($_SERVER['DOCUMENT_URI']) {
    '/probe' => bin2hex(random_bytes(16)) . ' ' . mt_rand() . mt_rand() . ' ' . microtime(true) * 1000 . ' ' . hrtime(true) / 1e6,
    '/query' => queryDigest($_GET['seed']),
    default => file_get_contents('data.txt'),
};
